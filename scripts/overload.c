/* The client of scripts/overload: URL CONNECTIONS update|read|transfer RATE:SECONDS...
 * Statements fall due at random, and are timed from then. Rate 0 keeps every connection busy.
 * For each second it prints: served, refused, other errors, and the served ones' p99 in ms. */
#include <libpq-fe.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>

enum { MOST_CLIENTS = 4000, ROWS = 100000, BATCH = 256 };

static struct client {
  PGconn *connection;
  double due;
  int failed;
} clients[MOST_CLIENTS], *idle[MOST_CLIENTS];
static int idle_count, served, refused, errors;
static double took[1000000];

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static int ascending(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }

static void send_one(char kind, double due) {
  struct client *client = idle[--idle_count];
  int key = pow(drand48(), 2) * ROWS;
  char text[200];
  const char *parameter = text;
  *client = (struct client){client->connection, due, 0};
  if (kind == 't') {
    sprintf(text, "BEGIN; UPDATE t SET n = n + 2 WHERE id = %d; UPDATE t SET n = n - 1 WHERE id = %d; COMMIT", key, key + 1);
    PQsendQuery(client->connection, text);
  } else {
    sprintf(text, "%d", key);
    PQsendQueryPrepared(client->connection, "one", 1, &parameter, NULL, NULL, 0);
  }
}

static void receive(struct client *client) {
  if (!PQconsumeInput(client->connection)) exit(1);
  while (!PQisBusy(client->connection)) {
    PGresult *result = PQgetResult(client->connection);
    if (!result && PQtransactionStatus(client->connection) == PQTRANS_INERROR) {
      PQsendQuery(client->connection, "ROLLBACK");
      return;
    }
    if (!result) {
      if (!client->failed) took[served++] = now() - client->due;
      idle[idle_count++] = client;
      return;
    }
    const char *state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
    if (state) {
      client->failed = 1;
      strcmp(state, "53000") ? errors++ : refused++;
    }
    PQclear(result);
  }
}

static void receive_some(int poll) {
  struct epoll_event events[BATCH];
  for (int i = 0, count = epoll_wait(poll, events, BATCH, 1); i < count; i++) receive(events[i].data.ptr);
}

static void report(void) {
  qsort(took, served, sizeof *took, ascending);
  printf("%d %d %d %.0f\n", served, refused, errors, took[served * 99 / 100] * 1e3);
  served = refused = errors = 0;
}

int main(int count, char **words) {
  int connections = atoi(words[2]), poll = epoll_create1(0);
  char kind = words[3][0];
  const char *sql = kind == 'r' ? "SELECT n FROM t WHERE id = $1" : "UPDATE t SET n = n + 1 WHERE id = $1";
  if (!*words[1]) return 2;
  srand48(time(NULL));
  for (struct client *client = clients; client < clients + connections; client++) {
    client->connection = PQconnectdb(words[1]);
    if (PQstatus(client->connection) != CONNECTION_OK) return 1;
    PQclear(PQprepare(client->connection, "one", sql, 0, NULL));
    epoll_ctl(poll, EPOLL_CTL_ADD, PQsocket(client->connection), &(struct epoll_event){EPOLLIN, {.ptr = client}});
    idle[idle_count++] = client;
  }
  for (int phase = 4; phase < count; phase++) {
    int rate, seconds;
    sscanf(words[phase], "%d:%d", &rate, &seconds);
    double start = now(), due = start;
    for (int second = 1; second <= seconds; second++, report()) {
      while (now() < start + second) {
        for (int sent = 0; sent < BATCH && idle_count && due <= now(); sent++) {
          send_one(kind, rate ? due : now());
          due -= rate ? log(1 - drand48()) / rate : 0;
        }
        receive_some(poll);
      }
    }
  }
  while (idle_count < connections) receive_some(poll);
  report();
}
