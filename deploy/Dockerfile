# Build from the root of the repository:
#   docker build -f deploy/Dockerfile -t rangefeed .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make build && mkdir /data

FROM scratch
# Sinks verify their destinations against the public authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /data /data
# The Parquet sink assembles its files for S3 here.
COPY --from=build --chown=65532:65532 /data /tmp
COPY --from=build /src/bin/rangefeed /rangefeed
USER 65532:65532
ENV RANGEFEED_DATA=/data
VOLUME /data
ENTRYPOINT ["/rangefeed"]
