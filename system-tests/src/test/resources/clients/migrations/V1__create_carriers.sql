CREATE TABLE carriers (id bigint PRIMARY KEY, name text NOT NULL);
CREATE INDEX carriers_name ON carriers (name);
