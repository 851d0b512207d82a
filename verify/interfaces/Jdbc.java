import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** The JDBC part of measure.py. It prints a name and the milliseconds of each try. */
final class Jdbc {
  private Jdbc() {}

  static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0]);
        PreparedStatement small = connection.prepareStatement("SELECT * FROM small WHERE n < ?");
        PreparedStatement insert = connection.prepareStatement("INSERT INTO loaded VALUES (?, 3)");
        PreparedStatement group = connection.prepareStatement("SELECT DISTINCT city FROM large");
        PreparedStatement fetch = connection.prepareStatement("SELECT * FROM large WHERE n < ?")) {
      small.setLong(1, 50);
      insert.setString(1, "Kyiv");
      fetch.setLong(1, 1_000_000);
      time("small", 9, 50, () -> count(small.executeQuery()));
      time("insert", 5, 1, insert::executeUpdate);
      time(
          "columns",
          5,
          6,
          () -> count(connection.getMetaData().getColumns("mayfly", "s", "large", "%")));
      time("large", 3, 997, () -> count(group.executeQuery()));
      time("fetch", 1, 1_000_000, () -> count(fetch.executeQuery()));
    }
  }

  private static void time(String name, int tries, int rows, Callable<Integer> action)
      throws Exception {
    for (int each = 0; each < tries; each++) {
      long began = System.nanoTime();
      int found = action.call();
      if (found != rows) {
        throw new AssertionError(name + " gave " + found + " rows, and not " + rows);
      }
      System.out.println(name + " " + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began));
    }
  }

  private static int count(ResultSet rows) throws SQLException {
    try (rows) {
      int count = 0;
      while (rows.next()) {
        count++;
      }
      return count;
    }
  }
}
