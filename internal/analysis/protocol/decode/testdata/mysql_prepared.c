// A client of MariaDB Connector/C for capture_sql.py: prepared statements, a cursor, long data and bulk execution.
#include <mysql.h>
#include <stdlib.h>

static MYSQL *connection;

static MYSQL_STMT *prepare_statement(const char *text, MYSQL_BIND *parameters) {
  MYSQL_STMT *statement = mysql_stmt_init(connection);
  mysql_stmt_prepare(statement, text, -1);
  mysql_stmt_bind_param(statement, parameters);
  return statement;
}

static void execute_statement(MYSQL_STMT *statement) {
  mysql_stmt_execute(statement);
  while (mysql_stmt_fetch(statement) == 0) {
  }
}

int main(int argument_count, char **arguments) {
  connection = mysql_init(NULL);
  if (argument_count != 2 || !mysql_real_connect(connection, "127.0.0.1", "admin", "secret", "fleet",
                                                 atoi(arguments[1]), NULL, 0)) {
    return 1;
  }
  int vlans[] = {-5, 41}, ids[] = {1, 2};
  MYSQL_BIND numbers[] = {{.buffer_type = MYSQL_TYPE_LONG, .buffer = vlans},
                          {.buffer_type = MYSQL_TYPE_LONG, .buffer = ids}};
  MYSQL_STMT *update = prepare_statement("UPDATE ports SET vlan = ? WHERE id = ?", numbers);
  MYSQL_STMT *query = prepare_statement("SELECT vlan, owner, seen FROM ports WHERE id = ?", numbers + 1);
  for (int index = 0; index < 2; index++, vlans[0]--) { // the second time without types and columns
    execute_statement(update);
    execute_statement(query);
  }
  unsigned long cursor_type = CURSOR_TYPE_READ_ONLY;
  mysql_stmt_attr_set(query, STMT_ATTR_CURSOR_TYPE, &cursor_type);
  execute_statement(query);
  mysql_stmt_close(query);

  unsigned int row_count = 2;
  mysql_stmt_attr_set(update, STMT_ATTR_ARRAY_SIZE, &row_count);
  mysql_stmt_bind_param(update, numbers);
  execute_statement(update);

  numbers[0].buffer_type = MYSQL_TYPE_STRING;
  update = prepare_statement("UPDATE ports SET owner = ? WHERE id = ?", numbers);
  mysql_stmt_send_long_data(update, 0, "long", 4);
  execute_statement(update);

  MYSQL_STMT *direct = mysql_stmt_init(connection);
  mariadb_stmt_execute_direct(direct, "DELETE FROM ports WHERE id = 2", -1);
  prepare_statement("SELECT speed FROM missing WHERE id = ?", numbers + 1);
  mysql_reset_connection(connection);
  mysql_change_user(connection, "admin", "secret", "mysql");
  mysql_query(connection, "DELETE FROM servers WHERE server_name = 'A'");
  mysql_close(connection);
  return 0;
}
