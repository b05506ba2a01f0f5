import java.util.List;
import org.opensearch.common.logging.LogConfigurator;
import org.opensearch.common.settings.Settings;
import org.opensearch.env.Environment;
import org.opensearch.node.Node;
import org.opensearch.transport.Netty4Plugin;

/** Starts one OpenSearch node from its Maven jars. Each argument is a setting: name=value. */
public final class Launcher extends Node {
  private Launcher(Settings settings) {
    super(new Environment(settings, null), List.of(Netty4Plugin.class), true);
  }

  public static void main(String[] args) throws Exception {
    Settings.Builder settings = Settings.builder();
    for (String arg : args) {
      String[] pair = arg.split("=", 2);
      settings.put(pair[0], pair[1]);
    }
    LogConfigurator.setNodeName("test");
    LogConfigurator.configureWithoutConfig(settings.build());
    new Launcher(settings.build()).start();
    Thread.currentThread().join();
  }
}
