CREATE TABLE orders (person_id int, id uuid, total numeric(10, 2), PRIMARY KEY (person_id, id));
