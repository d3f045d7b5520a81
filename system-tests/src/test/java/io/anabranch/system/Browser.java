package io.anabranch.system;

import static org.awaitility.Awaitility.await;

import com.sun.security.auth.module.UnixSystem;
import io.anabranch.testkit.cluster.PortRange;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium, for a page that redraws itself: every step waits for what it needs. */
final class Browser implements AutoCloseable {
  /** Left to itself, the driver may take a port that a cluster has claimed. */
  private final PortRange ports;

  private final ChromeDriver driver;

  Browser() {
    try {
      ports = PortRange.claim();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1280,1180");
    if (new UnixSystem().getUid() == 0) {
      // Chromium does not start as root with its sandbox.
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(onPath("chromedriver"))
                .usingPort(ports.first())
                .build(),
            options);
  }

  /** Signs in as the administrator. */
  static Browser onClusterPage(TestCluster cluster) {
    var browser = new Browser();
    browser.open(cluster.ok("console").get("url").asText());
    browser.click("Cluster");
    return browser;
  }

  private static File onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() ->
            new AssertionError(
                program
                    + " is not on the PATH; on Debian: apt-get install chromium chromium-driver"));
  }

  void open(String url) {
    driver.get(url);
  }

  String address() {
    return driver.getCurrentUrl();
  }

  void back() {
    driver.navigate().back();
  }

  void reload() {
    driver.navigate().refresh();
  }

  void resize(int width) {
    driver.manage().window().setSize(new Dimension(width, 900));
  }

  Rectangle place(String selector) {
    return driver.findElement(By.cssSelector(selector)).getRect();
  }

  long width() {
    return (Long) driver.executeScript("return document.documentElement.clientWidth");
  }

  /** Returns whether the page has had the answer to a revert or a finish, and follows that. */
  boolean followsClosing() {
    return (Boolean)
        driver.executeScript(
            "return JSON.parse(sessionStorage.getItem('anabranch-closings') ?? '[]').length > 0");
  }

  String text(String selector) {
    return driver.findElement(By.cssSelector(selector)).getText();
  }

  /** Lets the next request to a path reach the server, and fails it as a broken connection does. */
  void loseNextAnswer(String pathEnd) {
    driver.executeScript(
        """
        const [send, pathEnd] = [window.fetch, arguments[0]];
        window.fetch = async (url, options) => {
          if (!url.endsWith(pathEnd)) return send(url, options);
          window.fetch = send;
          await send(url, options);
          throw new TypeError("Failed to fetch");
        };
        """,
        pathEnd);
  }

  /** Fails every request to a path before it is sent, until {@link #reconnect}. */
  void cutOff(String pathEnd) {
    driver.executeScript(
        """
        const [send, pathEnd] = [window.fetch, arguments[0]];
        window.reconnect = () => (window.fetch = send);
        window.fetch = (url, options) =>
          url.endsWith(pathEnd) ? Promise.reject(new TypeError("Failed to fetch")) : send(url, options);
        """,
        pathEnd);
  }

  void reconnect() {
    driver.executeScript("window.reconnect();");
  }

  int count(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  void type(String text) {
    patiently().untilAsserted(() -> driver.findElement(By.tagName("input")).sendKeys(text));
  }

  void fill(String selector, String text) {
    patiently().untilAsserted(() -> driver.findElement(By.cssSelector(selector)).sendKeys(text));
  }

  void click(String label) {
    patiently()
        .untilAsserted(() ->
            driver
                .findElement(
                    By.xpath("//*[self::a or self::button][not(@disabled)][.='" + label + "']"))
                .click());
  }

  /** Sends only the second click of a double click, as a button gets that has just appeared. */
  void clickSecondOfTwo(String label) {
    see("button[name='" + label + "']:enabled", label);
    driver.executeScript(
        "document.getElementsByName(arguments[0])[0].dispatchEvent(new MouseEvent('click', {detail: 2}))",
        label);
  }

  void pressEnterTwice(String label) {
    patiently()
        .untilAsserted(() ->
            driver
                .findElement(By.cssSelector("button[name='" + label + "']:enabled"))
                .sendKeys(Keys.ENTER));
    driver.switchTo().activeElement().sendKeys(Keys.ENTER);
  }

  void see(String selector, String text) {
    patiently()
        .until(
            () -> driver.findElement(By.cssSelector(selector)).getText(),
            shown -> shown.contains(text));
  }

  void awaitAttribute(String selector, String attribute, Predicate<String> wanted) {
    patiently()
        .until(
            () -> driver.findElement(By.cssSelector(selector)).getDomAttribute(attribute), wanted);
  }

  void screenshot(String name) throws IOException {
    Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  private static ConditionFactory patiently() {
    return await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsInstanceOf(WebDriverException.class);
  }

  @Override
  public void close() {
    try (ports) {
      driver.quit();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
