<?xml version="1.0" encoding="UTF-8"?>
<!-- The package for AWS's Java runtime, which puts every JAR under lib/ on the class path. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>lambda</id>
  <formats>
    <format>zip</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <scope>runtime</scope>
    </dependencySet>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <scope>provided</scope>
      <useProjectArtifact>false</useProjectArtifact>
      <excludes>
        <exclude>com.amazonaws:*</exclude>
        <exclude>org.jspecify:*</exclude>
        <exclude>commons-io:*</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>
</assembly>
