#!/bin/bash
# Writes the trial footage into the current folder.
F="ffmpeg -v error -y -nostdin"
blender -b --factory-startup -P "$(dirname "$0")/scene.py" &
( $F -f lavfi -i mandelbrot=s=2048x1080 -frames:v 1 -pix_fmt gbrp10le clean.dpx
# Gaussian grain in the 10-bit values, of 4 and 16 code values
for s in 4 16; do n="$s*2*(random(0)+random(0)+random(0)-1.5)"; $F -i clean.dpx -filter_threads 1 -vf "geq=interpolation=n:r='clip(95+0.8*r(X,Y)+$n,0,1023)':g='clip(95+0.8*g(X,Y)+$n+0*random(0)+0*st(0,ld(0)+1),0,1023)':b='clip(95+0.8*b(X,Y)+$n+0*st(0,ld(0)+7),0,1023)'" -pix_fmt gbrp10le grain$s.dpx; done ) &
( $F -f lavfi -i "testsrc2=s=1920x1080:r=24,noise=alls=8:allf=t" -f lavfi -i anoisesrc=c=pink:r=48000:a=0.2:seed=1 -t 5 -c:v prores_aw -profile:v 3 -pix_fmt yuv422p10le -c:a pcm_s24le -metadata title=One grain.mov
$F -i grain.mov -c copy -movflags +faststart faststart.mov
$F -ss 0.5 -i grain.mov -c copy trimmed.mov
$F -i grain.mov -c copy -metadata title="Reel one, second cut" retitled.mov
$F -i grain.mov -c copy -movflags +faststart -metadata title="Reel one, second cut" faststart-retitled.mov ) &
$F -f lavfi -i "testsrc2=s=1920x1080:r=24" -t 2 -c:v prores_aw -profile:v 3 -pix_fmt yuv422p10le clean.mov
$F -f lavfi -i "anoisesrc=c=pink:r=48000:a=0.2:seed=1" -f lavfi -i "anoisesrc=c=pink:r=48000:a=0.2:seed=2" -filter_complex amerge -t 120 -c:a pcm_s24le noise.wav
$F -i noise.wav -af "volume=0:enable='gt(mod(t,20),10)'" -c:a pcm_s24le stem.wav
$F -i noise.wav -c copy -metadata title="Reel one, second cut" retitled.wav
wait
