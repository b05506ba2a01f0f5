import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;

/**
 * Runs each argument as a statement of Flink SQL in a local cluster, and prints the changelog of
 * each query after the query's place among the arguments. For a query that begins with REFUSED, it prints the causes of the failure instead.
 */
public final class Flink {
  public static void main(String[] statements) throws Exception {
    Configuration config = new Configuration();
    config.setString("parallelism.default", "1");
    config.setString("rest.bind-address", "127.0.0.1");
    config.setString("table.local-time-zone", "UTC");
    TableEnvironment flink = TableEnvironment.create(config);
    for (int i = 0; i < statements.length; i++) {
      if (statements[i].startsWith("SET ")) { // Only Flink's own command line knows this statement.
        String[] setting = statements[i].substring(4).split("=");
        flink.getConfig().set(setting[0], setting[1]);
        continue;
      }
      if (statements[i].startsWith("REFUSED ")) {
        try {
          flink.executeSql(statements[i].substring("REFUSED ".length())).collect().forEachRemaining(row -> {});
        } catch (RuntimeException failure) {
          for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            System.out.println(i + "\t" + cause.getMessage());
          }
        }
        continue;
      }
      TableResult result = flink.executeSql(statements[i]);
      if (statements[i].startsWith("SELECT")) {
        String place = i + "\t";
        result.collect().forEachRemaining(row -> System.out.println(place + row));
      }
    }
    System.exit(0);
  }
}
