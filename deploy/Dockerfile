# From the repository's root, with a folder that `meshline fleet` wrote without `--state`:
#
#     docker build -f deploy/Dockerfile -t meshline .
#     docker run --network host --user "$(id -u)" -v "$PWD/fleet/london-0:/etc/meshline" meshline
#
# Use the host's network: a bridge would put connection tracking in the way of every datagram.
# Mount the folder rather than its files, and writable: the relay keeps the latest directory there.

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked --no-default-features && strip -o /meshline target/release/meshline

FROM debian:bookworm-slim
COPY --from=build /meshline /usr/local/bin/
USER nobody
ENTRYPOINT ["meshline"]
CMD ["relay", "--config", "/etc/meshline/relay.toml"]
