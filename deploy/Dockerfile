# From the repository's root:
#
#     docker build -f deploy/Dockerfile -t meshline .
#     docker run --network host --user "$(id -u)" -v "$PWD/fleet/london-0:/etc/meshline" meshline
#
# Use the host's network: a bridge would put connection tracking in the way of every datagram.
# Mount the folder rather than its files, or a replaced directory will never be seen.

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked

FROM debian:bookworm-slim
COPY --from=build /src/target/release/meshline /usr/local/bin/
USER nobody
ENTRYPOINT ["meshline"]
CMD ["relay", "--config", "/etc/meshline/relay.toml"]
