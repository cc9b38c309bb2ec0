package syntax

import "strings"

// The lists are strings, which cost nothing when the program starts. They are searched once per shape.
const (
	// keywordsBeforeParenthesis are followed by a parenthesis without being a call.
	keywordsBeforeParenthesis = " against all and any array as asymmetric between by case cube distinct div else escape exists filter first for from group grouping having" +
		" ilike in index interval is key lateral like limit match mod next not offset on or over overlaps partition regexp rlike rollup row select sets some symmetric" +
		" then to using values when where xor zone bit char character decimal float numeric precision time timestamp varchar varying "

	// scalarFunctions return one value for each row, and touch no table.
	scalarFunctions = " abs acos adddate age array_append array_cat array_length array_position array_remove array_to_json array_to_string ascii asin atan bin btrim" +
		" cardinality cast cbrt ceil ceiling char_length character_length charset chr clock_timestamp coalesce col_description collation concat concat_ws" +
		" connection_id conv convert convert_from convert_to convert_tz cos crc32 curdate current_database current_date current_schema current_schemas" +
		" current_setting current_time current_timestamp current_user currval curtime database date date_add date_bin date_format date_part date_sub" +
		" date_trunc datediff day dayofweek decode elt encode exp extract family field find_in_set floor format format_type found_rows from_base64" +
		" from_unixtime gen_random_uuid greatest has_schema_privilege has_table_privilege hashtext hashtextextended hex host hour if ifnull inet_aton inet_ntoa" +
		" inet_client_addr inet_server_addr inet_server_port inet6_aton inet6_ntoa initcap instr isnull json_array json_array_length json_build_array json_build_object" +
		" json_contains json_extract json_extract_path json_extract_path_text json_insert json_length json_merge_patch json_object json_query json_remove json_replace" +
		" json_set json_typeof json_unquote json_valid json_value jsonb_array_length jsonb_build_array jsonb_build_object jsonb_extract_path" +
		" jsonb_extract_path_text jsonb_insert jsonb_path_exists jsonb_pretty jsonb_set jsonb_strip_nulls jsonb_typeof last_insert_id lastval lcase least left" +
		" length ln localtime localtimestamp locate log log10 log2 lower lpad ltrim make_date make_interval make_timestamp masklen md5 mid minute month netmask network now nullif" +
		" nvl obj_description octet_length overlay pg_backend_pid pg_client_encoding pg_current_wal_lsn pg_current_xact_id pg_database_size pg_encoding_to_char" +
		" pg_is_in_recovery pg_relation_size pg_size_pretty pg_sleep pg_sleep_for pg_table_is_visible pg_total_relation_size pg_type_is_visible pg_typeof pi position pow power" +
		" quote quote_ident quote_literal rand random regexp_like regexp_match regexp_replace regexp_substr repeat replace reverse right round row_count row_to_json rpad rtrim schema" +
		" second sha1 sha2 sha256 sign sin sleep space split_part sqrt starts_with statement_timestamp str_to_date strcmp string_to_array strpos subdate substr" +
		" substring substring_index sysdate tan timediff timestampadd timestampdiff timezone to_base64 to_char to_date to_hex to_json to_jsonb to_number to_regclass to_regtype" +
		" to_timestamp to_tsquery to_tsvector transaction_timestamp translate trim trunc truncate txid_current ucase unhex unix_timestamp upper user" +
		" utc_timestamp uuid uuid_generate_v4 version week year "

	// summaryFunctions are aggregates, window functions and functions that return sets. They touch no table.
	summaryFunctions = " array_agg avg bit_and bit_or bool_and bool_or count dense_rank every first_value generate_series generate_subscripts group_concat json_agg" +
		" json_array_elements json_arrayagg json_each json_object_agg json_objectagg json_table jsonb_agg jsonb_array_elements jsonb_array_elements_text jsonb_each" +
		" jsonb_each_text jsonb_object_agg jsonb_object_keys jsonb_to_recordset lag last_value lead max min mode ntile percentile_cont percentile_disc rank regexp_matches" +
		" regexp_split_to_table row_number stddev string_agg sum unnest variance "

	statefulFunctions = " get_lock is_free_lock is_used_lock nextval pg_notify release_all_locks release_lock set_config setval "
)

func isListed(list, name string) bool {
	return !strings.Contains(name, " ") && strings.Contains(list, " "+name+" ")
}

func isStatefulFunction(name string) bool {
	return isListed(statefulFunctions, name) || strings.HasPrefix(name, "pg_advisory_") || strings.HasPrefix(name, "pg_try_advisory_")
}

func isPureFunction(name string) bool {
	return isListed(keywordsBeforeParenthesis, name) || isListed(scalarFunctions, name) || isListed(summaryFunctions, name) || strings.HasPrefix(name, "pg_get_")
}

// mayChangeRowCount reports whether a select list may return other than one row for each row of its tables.
func mayChangeRowCount(t tokens) bool {
	for index, next := range t {
		name := t.getAt(index - 1)
		if next.isParenthesized() && name.isName() && (isListed(summaryFunctions, name.text) || !isPureFunction(name.text) && !isStatefulFunction(name.text)) ||
			!startsQuery(next.children) && mayChangeRowCount(next.children) {
			return true
		}
	}
	return false
}
