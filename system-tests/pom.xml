<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.anabranch</groupId>
    <artifactId>anabranch</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>anabranch-system-tests</artifactId>
  <description>Tests of whole clusters, through their public interfaces</description>
  <dependencies>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.anabranch</groupId>
      <artifactId>anabranch-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
