# make package && docker build -f packaging/Dockerfile -t slotkv:0.5.0 build/release
FROM debian:12-slim
ARG TARGETARCH

# The fixed user ID owns the persistent volumes. The Kubernetes probes run curl.
RUN --mount=type=bind,source=slotkv_0.5.0_${TARGETARCH}.deb,target=/tmp/slotkv.deb \
    groupadd --system --gid 999 slotkv \
    && useradd --system --uid 999 --gid 999 --home-dir /var/lib/slotkv slotkv \
    && install -d -o slotkv -g slotkv /var/lib/slotkv \
    && apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates curl /tmp/slotkv.deb \
    && rm -rf /var/lib/apt/lists/*

USER 999:999
VOLUME /var/lib/slotkv
ENTRYPOINT ["slotkv-agent", "--dir=/var/lib/slotkv", "--base-port=7000"]
CMD ["--nodes=3"]
