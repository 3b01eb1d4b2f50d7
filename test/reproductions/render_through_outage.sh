#!/bin/bash
# reproduction: bug=outage-1 set=long expected=pass
# Renders a static scene in Blender with its texture on vol0 and its frames on vol1 of a hard mount,
# and makes vol0's server unreachable. Expected: Blender exits with 0, and all frames are identical.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
command -v blender >/dev/null || { echo "install the package blender"; exit 2; }
start_outage_cluster 120 --servers 2
frame_directory=$(dirname "$mount0")/vol1 expected_frame_count=28
cat >"$work_directory/render.py" <<PYTHON
import bpy, time
image = bpy.data.images.new("texture", 256, 256)
image.generated_type = "COLOR_GRID"
image.filepath_raw = "$mount0/texture.png"
image.save()
material = bpy.data.objects["Cube"].active_material
node = material.node_tree.nodes.new("ShaderNodeTexImage")
node.image = bpy.data.images.load("$mount0/texture.png")
material.node_tree.links.new(node.outputs[0], material.node_tree.nodes["Principled BSDF"].inputs[0])
scene = bpy.context.scene
scene.render.engine = "CYCLES"
scene.cycles.samples = 2
scene.cycles.use_denoising = False
scene.render.resolution_x, scene.render.resolution_y = 160, 90
scene.render.image_settings.file_format = "BMP"
scene.render.filepath = "$frame_directory/frame_####"
scene.frame_end = $expected_frame_count
bpy.app.handlers.render_write.append(lambda *_: time.sleep(5))  # Stands for a frame's compute time.
bpy.ops.wm.save_as_mainfile(filepath="$work_directory/shot.blend")
bpy.ops.render.render(animation=True)
PYTHON
timeout $((outage_seconds + 280)) blender -b -t 1 --python-exit-code 1 -P "$work_directory/render.py" >"$work_directory/blender.log" 2>&1 &
blender_pid=$!
timeout 60 sh -c "until [ -e '$frame_directory/frame_0002.bmp' ]; do sleep 0.2; done" || { cat "$work_directory/blender.log"; exit 2; }
run_outage
wait "$blender_pid"
blender_status=$?
frame_count=0 wrong_frame_count=0
for frame in "$frame_directory"/frame_*.bmp; do
    frame_count=$((frame_count + 1))
    cmp -s "$frame" "$frame_directory/frame_0001.bmp" || wrong_frame_count=$((wrong_frame_count + 1))
done
echo "blender_status=$blender_status frame_count=$frame_count wrong_frame_count=$wrong_frame_count"
((blender_status == 0 && frame_count == expected_frame_count && wrong_frame_count == 0))
