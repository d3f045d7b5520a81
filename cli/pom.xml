<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.anabranch</groupId>
    <artifactId>anabranch</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>anabranch-cli</artifactId>
  <description>The command line and local clusters</description>
  <dependencies>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
