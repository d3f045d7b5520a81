// Prints the SQL that "drizzle-kit pull" writes, whose tables come in no fixed order.
const { execFileSync } = require("child_process");
const fs = require("fs");
const out = fs.mkdtempSync("pulled");
const options = ["--dialect", "postgresql", "--url", process.env.DATABASE_URL, "--out", out];
execFileSync("../node_modules/.bin/drizzle-kit", ["pull", ...options]);
const script = fs.readdirSync(out).find((name) => name.endsWith(".sql"));
console.log(fs.readFileSync(`${out}/${script}`, "utf8").split("\n").sort().join("\n"));
