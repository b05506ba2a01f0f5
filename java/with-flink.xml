<?xml version="1.0" encoding="UTF-8"?>
<!-- Builds the Flink source together with the client that it contains. pom.xml builds the client alone, and needs nothing of Flink. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.rangefeed</groupId>
  <artifactId>with-flink</artifactId>
  <version>0.1.0</version>
  <packaging>pom</packaging>
  <modules>
    <module>pom.xml</module>
    <module>flink</module>
  </modules>
</project>
