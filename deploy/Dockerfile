# Build in the repository's root: docker build --file deploy/Dockerfile --tag tallynet .
FROM python:3.11-slim
COPY pyproject.toml README.md LICENSE /source/
COPY src /source/src
RUN pip install --no-cache-dir /source && useradd --uid 10001 tallynet
USER 10001
EXPOSE 7000 9100
HEALTHCHECK CMD ["python", "-c", "import urllib.request as r; r.urlopen('http://127.0.0.1:9100/healthz')"]
ENTRYPOINT ["tallynet"]
CMD ["peer", "run", "/data/peer", "--listen", "0.0.0.0:7000", "--metrics-listen", "0.0.0.0:9100"]
