# Reads reports named CASE.SYSTEM.RUN.json, and prints the space-separated $fields of each case and
# system as "median (minimum to maximum)". The string "Infinity" sorts above every number.
# PHASE.FIELD names a phase's field. If a run ends with the average load, FIELD is from before that.

def format_value: if type == "number" and . >= 100 then round else . end | tostring;

def format_values:
  map(select(. != null)) | sort
  | if length == 0 then ""
    elif .[0] == .[-1] then .[0] | format_value
    else "\(.[length / 2 | floor] | format_value) (\(.[0] | format_value) to \(.[-1] | format_value))"
    end;

def get_field($name):
  if $name | contains(".") then .phases | getpath($name | split("."))
  else (select(.phases.average) | .phases.load[$name]) // .[$name]
  end;

def format_row: "| \(join(" | ")) |";

($fields | split(" ")) as $names
| [inputs | {report: ., key: (input_filename | split("/")[-1] | split(".")[:2])}]
| (["case", "system", "runs"] + $names | format_row, (map("---") | format_row)),
  (group_by(.key)[] | . as $runs
    | .[0].key + [length | tostring] + [$names[] as $name | $runs | map(.report | get_field($name)) | format_values]
    | format_row)
