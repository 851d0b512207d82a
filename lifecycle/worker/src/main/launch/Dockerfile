# The worker as a Lambda container image: see docs/reference/lambda.md.
FROM public.ecr.aws/amazoncorretto/amazoncorretto:25
COPY lib /var/task/lib
# The pattern also takes in a private authority's truststore, if there is one.
COPY bootstrap worker.args mayfly-worker-*.jar *.p12 /var/task/
# The JVM drops its cache if a JAR's time differs, so they get a time that any copy keeps.
RUN touch -d @0 /var/task/*.jar /var/task/lib/*.jar \
    && sh /var/task/bootstrap --train \
    && chmod -R a+rX /var/task
ENTRYPOINT ["/bin/sh", "/var/task/bootstrap"]
