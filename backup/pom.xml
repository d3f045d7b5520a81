<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.anabranch</groupId>
    <artifactId>anabranch</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>anabranch-backup</artifactId>
  <description>A backup's files, the places that hold them, and what keeps them current</description>
  <properties>
    <aws.version>2.59.7</aws.version>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>s3</artifactId>
      <version>${aws.version}</version>
      <exclusions>
        <exclusion>
          <groupId>software.amazon.awssdk</groupId>
          <artifactId>netty-nio-client</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>apache5-client</artifactId>
      <version>${aws.version}</version>
    </dependency>
  </dependencies>
</project>
