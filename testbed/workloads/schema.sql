CREATE TABLE ports (id int PRIMARY KEY, version int, owner text);
INSERT INTO ports SELECT n, 0, 'none' FROM generate_series(1, 100000) n;
CREATE TABLE trunks (id int PRIMARY KEY, vlans text);
INSERT INTO trunks SELECT n, '100' FROM generate_series(1, 1000) n;
CREATE TABLE sites (id int PRIMARY KEY, state text);
INSERT INTO sites SELECT n, 'idle' FROM generate_series(1, 1000) n;
CREATE TABLE vlan_requests (vlan serial PRIMARY KEY, trunk int, job text, created timestamptz DEFAULT now(), is_audited bool DEFAULT false);
ALTER SEQUENCE vlan_requests_vlan_seq RESTART 101;
CREATE TABLE events (id serial PRIMARY KEY, site int, message text, created timestamptz DEFAULT now());
