<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.anabranch</groupId>
    <artifactId>anabranch</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>anabranch-catalog</artifactId>
  <description>Branches, merges and users, and the HTTP API</description>
  <dependencies>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-backup</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-merge</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-raft</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-api</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
