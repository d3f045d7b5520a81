ALTER TABLE people ADD score int;
UPDATE people SET score = length(name);
UPDATE people SET score = score * 10 WHERE name LIKE 'A%';
ALTER TABLE people ALTER score SET NOT NULL;
