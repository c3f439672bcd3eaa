# Not tested. Build from an unpacked release archive: docker build -f deploy/Dockerfile -t sentinel-sync .
FROM eclipse-temurin:25-jre
COPY bin /opt/sentinel-sync/bin
COPY lib /opt/sentinel-sync/lib
COPY deploy/config.yaml /etc/sentinel-sync/config.yaml
RUN useradd --system --uid 10001 sentinel-sync && install -d -o sentinel-sync /var/lib/sentinel-sync
USER 10001
ENV PATH=/opt/sentinel-sync/bin:$PATH
VOLUME /var/lib/sentinel-sync
EXPOSE 8080 8081 8082
ENTRYPOINT ["sentinel-sync"]
CMD ["node", "--config", "/etc/sentinel-sync/config.yaml"]
