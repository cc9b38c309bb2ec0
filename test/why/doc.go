// Package why scores the command why on failures that real clients have against real services.
// The scenarios are in testdata/scenarios.py. Without -all, only those marked as quick run.
// The others also need the Debian packages python3-asyncpg, python3-pymysql and python3-sqlalchemy.
// testdata/frozen has exports of small scenarios, each with the golden result of why.
package why
