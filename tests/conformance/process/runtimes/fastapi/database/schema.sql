CREATE TABLE changes (sequence bigserial PRIMARY KEY, edit text UNIQUE, body json);

-- The lock makes transactions commit in the order of their sequence numbers.
CREATE FUNCTION add_changes(batch json) RETURNS void LANGUAGE sql AS $$
  SELECT pg_advisory_xact_lock(1);
  INSERT INTO changes (edit, body)
    SELECT change ->> 'edit', change FROM json_array_elements(batch) AS change
    ON CONFLICT (edit) DO NOTHING;
$$;
