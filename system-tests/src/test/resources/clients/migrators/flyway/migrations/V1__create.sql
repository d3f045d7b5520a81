CREATE TABLE people (id serial PRIMARY KEY, name varchar(40) NOT NULL);
CREATE INDEX by_name ON people (name);
