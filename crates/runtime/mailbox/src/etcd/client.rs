//! A connection to one etcd node.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use prost::Message;
use tokio::time::timeout;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{self, Channel};
use tonic::{Request, Status, Streaming};
use tonic_prost::ProstCodec;

use super::proto::*;
use crate::tls::Current;
use crate::{Error, Tls};

/// Connect and keepalive timeout: several RTTs to the far side of the world. After it the client reconnects, rather
/// than wait for TCP's exponential backoff.
const SILENCE: Duration = Duration::from_secs(2);

/// How to reach one node, by the present PEM files, and the connection once there is one. Its clients share that.
pub type Endpoint = Current<Arc<(transport::Endpoint, OnceLock<Channel>)>>;

/// Builds a gRPC endpoint for each of `addresses`.
pub fn endpoints(addresses: &[String], tls: Option<&Tls>) -> Result<Vec<Endpoint>, Error> {
    if addresses.is_empty() {
        return Err(Error::Setting("list the cell's nodes under `endpoints`".into()));
    }
    let prepare = |address: &String| {
        let (address, files) = (address.clone(), tls.cloned());
        Current::new(tls.cloned(), move || {
            Ok(Arc::new((endpoint(&address, files.as_ref())?, OnceLock::new())))
        })
    };
    addresses.iter().map(prepare).collect()
}

fn endpoint(address: &str, tls: Option<&Tls>) -> Result<transport::Endpoint, Error> {
    // The handshake comes after the connect timeout and before the first ping, and a host can vanish during it.
    let settings = tls.map(Tls::for_grpc).transpose()?.map(|it| it.timeout(SILENCE));
    let mut endpoint = transport::Endpoint::from_shared(url(address, tls))
        .map_err(|error| Error::Setting(format!("write the address `{address}` as host:port ({error})")))?;
    if let Some(settings) = settings {
        let advise = |error| Error::Setting(format!("check the PEM files under `tls`: {error:?}"));
        endpoint = endpoint.tls_config(settings).map_err(advise)?;
    }
    // etcd hangs up on clients that ping more often than its `grpc-keepalive-min-time` of 5 s.
    let pinging = endpoint.http2_keep_alive_interval(Duration::from_secs(6)).keep_alive_timeout(SILENCE);
    Ok(pinging.connect_timeout(SILENCE))
}

/// `host:port` as etcd writes it.
pub fn url(address: &str, tls: Option<&Tls>) -> String {
    format!("{}://{address}", if tls.is_some() { "https" } else { "http" })
}

/// A gRPC client that connects when first used, and again after any failure.
#[derive(Clone)]
pub struct Client {
    endpoint: Endpoint,
    /// Of each request.
    timeout: Duration,
}

impl Client {
    /// One whose requests have no timeout.
    pub fn new(endpoint: &Endpoint) -> Self {
        Self { endpoint: endpoint.clone(), timeout: Duration::MAX }
    }

    /// One on the same connection, which gives up each request after this `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    async fn call<Q, A>(&self, method: &'static str, question: Q) -> Result<A, Status>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        let (question, path) = (Request::new(question), PathAndQuery::from_static(method));
        self.in_time(async {
            Ok(self.connect().await?.unary(question, path, ProstCodec::default()).await?.into_inner())
        })
        .await
    }

    async fn connect(&self) -> Result<Grpc<Channel>, Status> {
        let (endpoint, channel) = &*self.endpoint.get();
        let channel = channel.get_or_init(|| endpoint.connect_lazy());
        let mut grpc = Grpc::new(channel.clone()).max_decoding_message_size(usize::MAX);
        grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(grpc)
    }

    async fn in_time<A>(&self, answer: impl Future<Output = Result<A, Status>>) -> Result<A, Status> {
        timeout(self.timeout, answer).await.unwrap_or_else(|_| Err(Status::deadline_exceeded("no answer")))
    }

    /// Every change that this node makes to a range of keys, from before this returns.
    pub async fn watch(&self, [key, end]: [Vec<u8>; 2]) -> Result<Streaming<Changes>, Status> {
        let question = Request::new(Watch { range: Range { end, ..Range::of(key) } });
        let path = PathAndQuery::from_static("/etcdserverpb.Watch/Watch");
        self.in_time(async {
            let answer =
                self.connect().await?.server_streaming(question, path, ProstCodec::default()).await?;
            let mut changes = answer.into_inner();
            // The first says that the watch has begun.
            changes.message().await.map(|_| changes)
        })
        .await
    }

    pub async fn transact(&self, txn: Txn) -> Result<Transacted, Status> {
        self.call("/etcdserverpb.KV/Txn", txn).await
    }

    /// Has every node drop its history before `revision`. If `physical`, it waits until this one has.
    pub async fn compact(&self, revision: i64, physical: bool) -> Result<Nothing, Status> {
        match self.call("/etcdserverpb.KV/Compact", Compact { revision, physical }).await {
            Err(status) if status.message().contains("has been compacted") => Ok(Nothing {}),
            answer => answer,
        }
    }

    /// A hash of this node's keys and values, up to `revision`.
    pub async fn hash(&self, revision: i64) -> Result<Hashed, Status> {
        self.call("/etcdserverpb.Maintenance/HashKV", HashRequest { revision }).await
    }

    pub async fn range(&self, range: Range) -> Result<Ranged, Status> {
        self.call("/etcdserverpb.KV/Range", range).await
    }

    pub async fn status(&self) -> Result<NodeStatus, Status> {
        self.call("/etcdserverpb.Maintenance/Status", Nothing {}).await
    }

    /// Lists or disarms alarms. Both go through the Raft log, and are accepted even when the cell is full.
    pub async fn alarm(&self, request: AlarmRequest) -> Result<Vec<Alarm>, Status> {
        self.call("/etcdserverpb.Maintenance/Alarm", request).await.map(|list: Alarms| list.alarms)
    }

    /// The members, as far as this node has applied its log.
    pub async fn members(&self) -> Result<Vec<Member>, Status> {
        self.call("/etcdserverpb.Cluster/MemberList", Nothing {}).await.map(|list: Members| list.members)
    }

    pub async fn add_learner(&self, peer_url: String) -> Result<u64, Status> {
        let request = AddMember { peer_urls: vec![peer_url], learner: true };
        self.call("/etcdserverpb.Cluster/MemberAdd", request).await.map(|added: MemberAdded| added.member.id)
    }

    pub async fn promote(&self, id: u64) -> Result<Nothing, Status> {
        self.call("/etcdserverpb.Cluster/MemberPromote", MemberId { id }).await
    }

    /// Has this node, which leads, hand over to the member `id`.
    pub async fn hand_over(&self, id: u64) -> Result<Nothing, Status> {
        self.call("/etcdserverpb.Maintenance/MoveLeader", MemberId { id }).await
    }

    pub async fn remove(&self, id: u64) -> Result<Nothing, Status> {
        self.call("/etcdserverpb.Cluster/MemberRemove", MemberId { id }).await
    }
}
