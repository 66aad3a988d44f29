CREATE TABLE changes (sequence bigserial PRIMARY KEY, id oid UNIQUE, notebook oid, body text);

-- The lock makes transactions commit in the order of their sequence numbers.
CREATE FUNCTION push(batch text, orders_commits boolean) RETURNS void LANGUAGE sql AS $$
  SELECT pg_advisory_xact_lock(1) WHERE orders_commits;
  INSERT INTO changes (id, notebook, body)
    SELECT * FROM json_to_recordset(batch::json) AS (id oid, notebook oid, body text)
    ON CONFLICT (id) DO NOTHING;
  SELECT pg_notify('commits', '');
$$;

-- Each execution copies the cluster, so it is kept small.
UPDATE pg_database SET datistemplate = false;

DROP DATABASE template0;

DROP DATABASE template1;
